package baseline

import (
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"bitlark.example/bitlark/internal/timeouts"
)

// commonSettings are those of every baseline.
type commonSettings struct {
	Sources SourceMode
	// DeliveryDelay is the limit of a uniform random delay before each continuing delivery. It keeps
	// the viewers of a stream from filling the link at the same instant.
	DeliveryDelay time.Duration
	// EntryList lets viewers enter at servers. It is false for the systems that route every join.
	EntryList bool
}

func (s commonSettings) getCommon() commonSettings { return s }

func (s commonSettings) ValidateValues() error {
	if s.DeliveryDelay < 0 || s.DeliveryDelay > timeouts.SegmentDuration {
		return fmt.Errorf("delivery_delay is %v, expected 0s to %v", s.DeliveryDelay, timeouts.SegmentDuration)
	}
	return s.Sources.validateMode()
}

// applySettings sets the exported fields of the struct that settings points to, by their
// snake_case names, and then calls its ValidateValues method if it has one. It returns every value.
func applySettings(settings any, overrides map[string]string) (map[string]string, error) {
	wordStart := regexp.MustCompile(`([a-z0-9])([A-Z])`)
	fields := make(map[string]reflect.Value)
	structure := reflect.ValueOf(settings).Elem()
	for _, field := range reflect.VisibleFields(structure.Type()) {
		if field.IsExported() {
			fields[strings.ToLower(wordStart.ReplaceAllString(field.Name, "${1}_${2}"))] = structure.FieldByIndex(field.Index)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		field, found := fields[name]
		if !found {
			return nil, fmt.Errorf("unknown setting %q, expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if err := yaml.Unmarshal([]byte(overrides[name]), field.Addr().Interface()); err != nil || overrides[name] == "" {
			return nil, fmt.Errorf("setting %s is %q, expected type %s", name, overrides[name], field.Type())
		}
	}
	if validator, canValidate := settings.(interface{ ValidateValues() error }); canValidate {
		if err := validator.ValidateValues(); err != nil {
			return nil, err
		}
	}
	values := make(map[string]string, len(fields))
	for name, field := range fields {
		values[name] = fmt.Sprint(field.Interface())
	}
	return values, nil
}

func validatePollInterval(interval time.Duration) error {
	if interval <= 0 {
		return fmt.Errorf("poll_interval is %v, expected a positive duration", interval)
	}
	return nil
}

func validateShare(name string, share float64) error {
	if !(share > 0 && share <= 1) {
		return fmt.Errorf("%s is %v, expected more than 0 and at most 1", name, share)
	}
	return nil
}
