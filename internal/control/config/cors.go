package config

import (
	"fmt"
	"regexp"
)

// originPattern matches what a browser sends in Origin, optionally with a wildcard for subdomains.
var originPattern = regexp.MustCompile(`^(\*|[a-zA-Z][a-zA-Z0-9+.-]*://((\*\.)?[a-zA-Z0-9_.-]+|\[[0-9a-fA-F:]+\])(:[0-9]{1,5})?)$`)

func (c Config) validateOrigins() error {
	for _, origin := range c.CORSAllowedOrigins {
		if !originPattern.MatchString(origin) {
			return fmt.Errorf(`cors_allowed_origins has %q, expected "*" or SCHEME://HOST[:PORT] without a path or trailing slash`, origin)
		}
	}
	return nil
}
