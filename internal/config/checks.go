package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"strconv"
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
	_, port, err := net.SplitHostPort(value)
	if err != nil || port == "" {
		return fmt.Errorf("%s is %q, expected :port or host:port", key, value)
	}
	return checkPort(key, port, 0)
}

// checkPort accepts an empty port, which is the default of a URL's scheme.
func checkPort(key, port string, minimum uint64) error {
	if number, err := strconv.ParseUint(port, 10, 16); port != "" && (err != nil || number < minimum) {
		return fmt.Errorf("%s has the port %q, expected %d to %d", key, port, minimum, math.MaxUint16)
	}
	return nil
}

func checkAddress(key, value string) error {
	host, port, err := net.SplitHostPort(value)
	if err != nil || host == "" || port == "" {
		return fmt.Errorf("%s is %q, expected host:port", key, value)
	}
	return errors.Join(checkReachable(key, host), checkPort(key, port, 1))
}

// checkReachable rejects a listen address that was copied to a setting that others dial.
func checkReachable(key, host string) error {
	if net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s has the host %s, expected a name or address that others can reach", key, host)
	}
	return nil
}

func checkBaseURLs(key string, values []string) (err error) {
	for _, value := range values {
		err = errors.Join(err, checkBaseURL(key, value))
	}
	return err
}

func checkBaseURL(key, value string) error {
	parsed, err := url.Parse(value)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		parsed.Scheme+"://"+parsed.Host != strings.TrimSuffix(value, "/") {
		return fmt.Errorf("%s is %q, expected http://host[:port] or https://host[:port]", key, value)
	}
	return errors.Join(checkReachable(key, parsed.Hostname()), checkPort(key, parsed.Port(), 1))
}
