package main

import (
	"errors"
	"strings"

	"github.com/spf13/pflag"
)

// addSettingsFlag adds --set, each use of which assigns one entry of settings.
func addSettingsFlag(flags *pflag.FlagSet, settings *map[string]string) {
	flags.Func("set", "override a node setting, as `KEY=VALUE`; may be repeated", func(text string) error {
		key, value, found := strings.Cut(text, "=")
		if !found {
			return errors.New("expected KEY=VALUE")
		}
		if *settings == nil {
			*settings = map[string]string{}
		}
		(*settings)[strings.TrimSpace(key)] = value
		return nil
	})
}
