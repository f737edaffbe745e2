package config

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/agnivade/levenshtein"
	"github.com/dustin/go-humanize"

	"bilberry.dev/bilberry/internal/base/timestamp"
)

var keyPattern = regexp.MustCompile(`^[A-Za-z_ .<-]{0,32}$`)

// setting is one assignable field of a Config.
type setting struct {
	key        string
	secret     bool
	allowsZero bool
	value      reflect.Value
}

func (c *Config) listSettings() []setting {
	var settings []setting
	for field, value := range reflect.ValueOf(c).Elem().Fields() {
		settings = append(settings, setting{
			key:        field.Tag.Get("key"),
			secret:     field.Tag.Get("secret") != "",
			allowsZero: field.Tag.Get("zero") != "",
			value:      value,
		})
	}
	return settings
}

func (s setting) isPath() bool {
	return strings.HasSuffix(s.key, "_dir") || strings.HasSuffix(s.key, "_file")
}

// isOpaque reports whether a part of the setting's value is also a valid value, with another meaning.
func (s setting) isOpaque() bool { return s.secret || s.isPath() || strings.HasSuffix(s.key, "_url") }

// findSetting returns the setting of key, or an error that suggests the most similar key.
func (c *Config) findSetting(key string) (setting, error) {
	nearest, distance := c.findNearestSetting(key)
	switch {
	case nearest.key == key:
		return nearest, nil
	case !keyPattern.MatchString(key):
		return setting{}, errors.New(`unknown key, not shown because it may contain a secret; expected "key: value"`)
	case distance <= 3:
		return setting{}, fmt.Errorf("unknown key %q; did you mean %q?", key, nearest.key)
	}
	return setting{}, fmt.Errorf("unknown key %q", key)
}

// findNearestSetting returns the setting with the shortest edit distance from key, ignoring case.
func (c *Config) findNearestSetting(key string) (nearest setting, shortestDistance int) {
	shortestDistance = math.MaxInt
	for _, candidate := range c.listSettings() {
		if distance := levenshtein.ComputeDistance(strings.ToLower(key), candidate.key); distance < shortestDistance {
			nearest, shortestDistance = candidate, distance
		}
	}
	return nearest, shortestDistance
}

// assignText parses text by the setting's type. A list is separated by commas.
func (s setting) assignText(text string) error {
	var err error
	var expected string
	switch target := s.value.Addr().Interface().(type) {
	case *string:
		*target = text
	case *[]string:
		if strings.HasPrefix(text, "[") && strings.HasSuffix(text, "]") {
			return fmt.Errorf("%s is text in brackets, which would be part of the values; write FIRST,SECOND", s.key)
		}
		*target = strings.Split(text, ",")
		for index, element := range *target {
			(*target)[index] = strings.TrimSpace(element)
		}
	case *bool:
		expected = "true or false"
		*target, err = strconv.ParseBool(text)
	case *int:
		expected = "an integer"
		*target, err = strconv.Atoi(text)
	case *int64:
		expected = "a size such as 4GiB, 500MB or 65536"
		*target, err = ParseByteCount(text)
	case *time.Duration:
		parse := timestamp.ParseDuration
		if s.key == "retention" || s.key == "audit_retention" {
			parse = timestamp.ParseRetention
		}
		if *target, err = parse(text); err != nil {
			return fmt.Errorf("%s is %q, %w", s.key, text, err)
		}
	case *slog.Level:
		expected = "debug, info, warn or error"
		err = target.UnmarshalText([]byte(text))
	}
	if err != nil {
		return fmt.Errorf("%s is %q, expected %s", s.key, text, expected)
	}
	return nil
}

// ParseByteCount reads a size such as 500MB or 1GiB.
func ParseByteCount(text string) (int64, error) {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil {
		return 0, err
	}
	// ParseBytes drops commas, so it would read "1,5GB" as 15 GB.
	if strings.Contains(text, ",") || byteCount > math.MaxInt64 {
		return 0, errors.New("size is ambiguous or out of range")
	}
	return int64(byteCount), nil
}
