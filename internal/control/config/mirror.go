package config

import (
	"fmt"

	"bilberry.dev/bilberry/internal/base/literal"
)

func (c Config) validateMirrorURLs() error {
	for index, text := range c.MirrorURLs {
		if _, err := literal.ParseHTTPURL(text); err != nil {
			return fmt.Errorf("entry %d of mirror_urls, the --listen address of a mirror process, %w", index+1, err)
		}
	}
	return nil
}
