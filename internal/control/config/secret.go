package config

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

const maxSecretFileBytes = 64 << 10

// ReadSecretVariable returns the environment variable name, or else the content of the file that name_FILE names.
// It removes a byte order mark and surrounding white space. No error has the path, which may be the secret by mistake.
func ReadSecretVariable(name string) (string, error) {
	text, path := strings.TrimSpace(os.Getenv(name)), strings.TrimSpace(os.Getenv(name+"_FILE"))
	if path == "" {
		return text, nil
	}
	if text != "" {
		return "", fmt.Errorf("%s and %s_FILE are both set, expected one of them", name, name)
	}
	content, err := readLimitedFile(path)
	if err != nil {
		return "", fmt.Errorf("read the file that %s_FILE names: %w", name, errors.Unwrap(err))
	}
	if text = strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff")); text == "" || len(content) > maxSecretFileBytes {
		return "", fmt.Errorf("the file that %s_FILE names is empty or has over %d bytes", name, maxSecretFileBytes)
	}
	return text, nil
}

// readLimitedFile returns only errors of the type *fs.PathError.
func readLimitedFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxSecretFileBytes+1))
}

// readVariable returns the text that the environment has for s. A file may have one element of a list on each line.
func (s setting) readVariable() (string, error) {
	if !s.secret {
		return strings.TrimSpace(os.Getenv(s.getVariableName())), nil
	}
	text, err := ReadSecretVariable(s.getVariableName())
	if _, isList := s.value.Interface().([]string); isList && !strings.Contains(text, ",") {
		text = strings.Join(strings.FieldsFunc(text, func(character rune) bool { return character == '\n' || character == '\r' }), ",")
	}
	return text, err
}
