package config

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"strings"
)

func checkRequired(key, value string) error {
	if value == "" {
		return fmt.Errorf("%s is required", key)
	}
	return nil
}

func checkRange[T cmp.Ordered](key string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
}

func checkAddress(key, value string) error {
	if host, port, err := net.SplitHostPort(value); err != nil || host == "" || port == "" {
		return fmt.Errorf("%s is %q, expected host:port", key, value)
	}
	return nil
}

func checkBaseURL(key, value string) error {
	parsed, err := url.Parse(value)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		parsed.Scheme+"://"+parsed.Host != strings.TrimSuffix(value, "/") {
		return fmt.Errorf("%s is %q, expected http://host[:port] or https://host[:port]", key, value)
	}
	return nil
}
