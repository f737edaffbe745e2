package client

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Values is a list of SQL values in Hrana's encoding. Each is nil, int64, float64,
// string or []byte. An argument may also be an int.
type Values []any

type wireValue[Content any] struct {
	Type   string  `json:"type"`
	Value  Content `json:"value,omitempty"`
	Base64 *string `json:"base64,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (v Values) MarshalJSON() ([]byte, error) {
	encoded := make([]wireValue[any], len(v))
	for index, value := range v {
		switch value := value.(type) {
		case nil:
			encoded[index] = wireValue[any]{Type: "null"}
		case int, int64:
			encoded[index] = wireValue[any]{Type: "integer", Value: fmt.Sprint(value)}
		case float64:
			encoded[index] = wireValue[any]{Type: "float", Value: value}
		case string:
			encoded[index] = wireValue[any]{Type: "text", Value: value}
		case []byte:
			encoded[index] = wireValue[any]{Type: "blob", Base64: new(base64.RawStdEncoding.EncodeToString(value))}
		default:
			return nil, fmt.Errorf("argument %d has the unsupported type %T", index+1, value)
		}
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (v *Values) UnmarshalJSON(data []byte) error {
	var encoded []wireValue[json.RawMessage]
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	*v = make(Values, len(encoded))
	for index, value := range encoded {
		var err error
		if (*v)[index], err = decodeValue(value); err != nil {
			return fmt.Errorf("value %d: %w", index+1, err)
		}
	}
	return nil
}

func decodeValue(value wireValue[json.RawMessage]) (any, error) {
	switch {
	case value.Type == "null":
		return nil, nil
	case value.Type == "integer":
		return strconv.ParseInt(strings.Trim(string(value.Value), `"`), 10, 64)
	case value.Type == "float":
		number, err := strconv.ParseFloat(string(value.Value), 64)
		if errors.Is(err, strconv.ErrRange) {
			return number, nil // JSON represents infinity as a number beyond the range of float64.
		}
		return number, err
	case value.Type == "text":
		var text string
		err := json.Unmarshal(value.Value, &text)
		return text, err
	case value.Type == "blob" && value.Base64 != nil:
		return base64.RawStdEncoding.DecodeString(strings.TrimRight(*value.Base64, "="))
	}
	return nil, fmt.Errorf("invalid value of type %q", value.Type)
}
