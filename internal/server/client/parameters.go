package client

import (
	"fmt"
	"net/url"
)

func setNonEmpty(query url.Values, name, value string) {
	if value != "" {
		query.Set(name, value)
	}
}

func setOptional[Value any](query url.Values, name string, value *Value) {
	if value != nil {
		query.Set(name, fmt.Sprint(*value))
	}
}
