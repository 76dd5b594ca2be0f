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

func checkListenAddress(key, value string) error {
	if _, port, err := net.SplitHostPort(value); err != nil || port == "" {
		return fmt.Errorf("%s is %q, expected :port or host:port", key, value)
	}
	return nil
}

func checkAddress(key, value string) error {
	host, port, err := net.SplitHostPort(value)
	if err != nil || host == "" || port == "" {
		return fmt.Errorf("%s is %q, expected host:port", key, value)
	}
	return checkReachable(key, host)
}

// checkReachable rejects a listen address that was copied to a setting that others dial.
func checkReachable(key, host string) error {
	if net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s has the host %s, expected a name or address that others can reach", key, host)
	}
	return nil
}

func checkBaseURL(key, value string) error {
	parsed, err := url.Parse(value)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		parsed.Scheme+"://"+parsed.Host != strings.TrimSuffix(value, "/") {
		return fmt.Errorf("%s is %q, expected http://host[:port] or https://host[:port]", key, value)
	}
	return checkReachable(key, parsed.Hostname())
}
