package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStoredControlCharactersAreQuoted(t *testing.T) {
	assert.Equal(t, `"\x1b[2J"`, formatSQLValue("\x1b[2J"))
}
