package hrana

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 0.4 uses encoding/json for the same header.
func TestDeliveryHasTheEncodingOfPackageJSON(t *testing.T) {
	delivery := Delivery{
		Node: `node "1"`, URL: "http://é.example:80/?a&b",
		Process: math.MaxUint64, Position: 2, Connection: 3, Client: 4, Sender: 5,
	}
	expected, err := json.Marshal(delivery)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), delivery.Encode())
	withNewField := strings.Replace(string(expected), "{", `{"Later":{"Node":[1]},`, 1)
	for _, text := range []string{string(expected), withNewField, delivery.Encode()} {
		require.Equal(t, delivery, ParseDelivery(text))
	}
	for length := range len(expected) {
		require.Zero(t, ParseDelivery(string(expected[:length])), "%s", expected[:length])
	}
}
