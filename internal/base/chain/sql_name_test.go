package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFoldNameChangesOnlyASCIILetters(t *testing.T) {
	for name, expected := range map[string]string{
		"":                   "",
		"Order_ITEMS2":       "order_items2",
		"@AZ[`az{":           "@az[`az{",
		"ÜBER \u212a \u0130": "Über \u212a \u0130", // Unicode folds the last two to k and i.
		"A\xffB\xc3":         "a\xffb\xc3",
	} {
		require.Equal(t, expected, FoldName(name))
	}
}
