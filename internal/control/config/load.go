package config

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
)

const environmentPrefix = "BILBERRY_"

// Load returns the validated settings. In increasing precedence they come from the defaults,
// the YAML file at path (none if empty), BILBERRY_* variables and the KEY=VALUE overrides.
func Load(path string, overrides []string) (Config, error) {
	config := Default()
	if path != "" {
		data, err := os.ReadFile(path)
		if err != nil {
			return Config{}, fmt.Errorf("read configuration: %w", err)
		}
		if err := config.applyYAML(data); err != nil {
			return Config{}, fmt.Errorf("%s: %w", path, err)
		}
	}
	fromFile := config
	if err := errors.Join(config.applyEnvironment(), config.ApplyOverrides(overrides)); err != nil {
		return Config{}, err
	}
	if config.AdvertiseURL == "" {
		config.AdvertiseURL = config.getScheme() + "://" + config.Listen
	}
	config.AdvertiseURL = strings.TrimSuffix(config.AdvertiseURL, "/")
	return config, errors.Join(config.Validate(), config.checkRelativePaths(&fromFile, path))
}

// ApplyOverrides assigns KEY=VALUE pairs. It refuses secrets, because other
// users of the machine can read a process's arguments.
func (c *Config) ApplyOverrides(overrides []string) error {
	for index, override := range overrides {
		key, text, found := strings.Cut(override, "=")
		if !found {
			return fmt.Errorf("--set number %d is not of the form KEY=VALUE", index+1)
		}
		setting, err := c.findSetting(strings.TrimSpace(key))
		if err != nil {
			return fmt.Errorf("--set: %w", err)
		}
		if setting.secret {
			return fmt.Errorf("--set: %s is a secret and process arguments are public; use the configuration file or %s",
				setting.key, setting.getVariableName())
		}
		if err := setting.assignText(strings.TrimSpace(text)); err != nil {
			return fmt.Errorf("--set: %w", err)
		}
	}
	return nil
}

func (s setting) getVariableName() string { return environmentPrefix + strings.ToUpper(s.key) }

// findMisspelledVariables maps each variable of environment that resembles a setting's variable to that variable.
func (c *Config) findMisspelledVariables(environment []string) map[string]string {
	suggestions := map[string]string{}
	for _, entry := range environment {
		name, _, _ := strings.Cut(entry, "=")
		if key, found := strings.CutPrefix(name, environmentPrefix); found {
			if nearest, distance := c.findNearestSetting(key); distance <= 2 && name != nearest.getVariableName() {
				suggestions[name] = nearest.getVariableName()
			}
		}
	}
	return suggestions
}

func (c *Config) applyEnvironment() error {
	// An unknown variable is not an error, because clients and orchestrators use the same prefix.
	for name, suggestion := range c.findMisspelledVariables(os.Environ()) {
		slog.Warn("ignoring an unknown environment variable", "name", name, "suggestion", suggestion)
	}
	for _, setting := range c.listSettings() {
		text, err := setting.readVariable()
		if err != nil {
			return err
		}
		if text == "" {
			continue
		}
		if err := setting.assignText(text); err != nil {
			return fmt.Errorf("%s: %w", setting.getVariableName(), err)
		}
	}
	return nil
}
