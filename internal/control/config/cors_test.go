package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllowedOriginMustBeOneThatABrowserSends(t *testing.T) {
	valid := []string{"*", "https://app.example.com", "https://*.example.com", "http://localhost:3000", "http://[::1]:3000"}
	require.NoError(t, Config{CORSAllowedOrigins: valid}.validateOrigins())
	for _, origin := range []string{"", "app.example.com", "https://app.example.com/", "https://*example.com", "null"} {
		require.ErrorContains(t, Config{CORSAllowedOrigins: []string{origin}}.Validate(), "cors_allowed_origins has", origin)
	}
}
