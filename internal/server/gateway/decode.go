package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"bilberry.dev/bilberry/internal/base/failure"
)

// ExpectedTime describes a valid time in an error message.
const ExpectedTime = "an RFC 3339 time such as 2026-03-01T14:03:07Z"

// DecodeBody decodes the JSON body, which may be empty. It refuses unknown, repeated, null and
// empty fields, because they would select a default such as the latest state or no expiry.
func (c *Call) DecodeBody(target any) error {
	if len(bytes.TrimSpace(c.Body)) == 0 {
		return nil
	}
	err := json.Unmarshal(c.Body, target, json.RejectUnknownMembers(true))
	if err == nil {
		err = rejectEmptyValues(c.Body)
	}
	if err != nil {
		return failure.Errorf(failure.InvalidRequest, "invalid request body: %s", describeJSONError(err))
	}
	return nil
}

// rejectEmptyValues fails if body, which is valid JSON, holds a null or an empty string.
func rejectEmptyValues(body []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewReader(body))
	for token, err := decoder.ReadToken(); err == nil; token, err = decoder.ReadToken() {
		switch field := decoder.StackPointer().LastToken(); {
		case token.Kind() == 'n' && field == "":
			return errors.New("it is null, expected an object")
		case token.Kind() == 'n':
			return fmt.Errorf("field %q is null; give it a value or omit it", field)
		case token.Kind() == '"' && token.String() == "":
			return fmt.Errorf("field %q is an empty string", field)
		}
	}
	return nil
}

func describeJSONError(err error) string {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return fmt.Sprintf("field %.100q is repeated", syntax.JSONPointer.LastToken())
		}
		return fmt.Sprintf("JSON syntax error at byte %d: %s", syntax.ByteOffset+1, syntax.Err)
	}
	mismatch, ok := errors.AsType[*json.SemanticError](err)
	if !ok || mismatch.GoType == nil {
		return err.Error()
	}
	field, value := mismatch.JSONPointer.LastToken(), bytes.TrimSpace(fmt.Appendf(nil, "%s %.100s", mismatch.JSONKind, []byte(mismatch.JSONValue)))
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Sprintf("unknown field %.100q", field)
	case field == "":
		return fmt.Sprintf("it is a JSON %s, expected an object", value)
	case mismatch.GoType == reflect.TypeFor[time.Time]():
		return fmt.Sprintf("field %q is not a string that holds %s", field, ExpectedTime)
	}
	return fmt.Sprintf("field %q is a JSON %s, expected type %s", field, value, mismatch.GoType.Kind())
}
