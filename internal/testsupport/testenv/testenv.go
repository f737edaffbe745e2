// Package testenv reads the environment variables that lengthen tests.
package testenv

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// ReadUint returns the value of the environment variable name, or defaultValue if it is empty.
func ReadUint(t testing.TB, name string, defaultValue uint64) uint64 {
	t.Helper()
	text := os.Getenv(name)
	if text == "" {
		return defaultValue
	}
	value, err := strconv.ParseUint(text, 10, 64)
	require.NoError(t, err, name)
	return value
}
