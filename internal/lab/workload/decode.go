package workload

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// keySet holds the paths of the keys that a file contains, such as "events[0].to.rank".
type keySet map[string]bool

// decodeStrictly decodes node into the struct that target points to. Unlike the YAML library's
// errors, its errors have the key's path, and it records which keys are present.
func (keys keySet) decodeStrictly(node *yaml.Node, target any) error {
	return keys.decodeValue(node, reflect.ValueOf(target).Elem(), "")
}

func (keys keySet) decodeValue(node *yaml.Node, value reflect.Value, path string) error {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if node.ShortTag() == "!!null" && value.Kind() != reflect.Slice && value.Kind() != reflect.String {
		return fmt.Errorf("line %d: key %q has no value", node.Line, path)
	}
	switch {
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		return keys.decodeValue(node, value.Elem(), path)
	case value.Kind() == reflect.Struct:
		return keys.decodeStruct(node, value, path)
	case value.Kind() == reflect.Slice && node.Kind == yaml.SequenceNode:
		value.Set(reflect.MakeSlice(value.Type(), len(node.Content), len(node.Content)))
		for index, element := range node.Content {
			if err := keys.decodeValue(element, value.Index(index), fmt.Sprintf("%s[%d]", path, index)); err != nil {
				return err
			}
		}
		return nil
	case value.Type() == reflect.TypeFor[time.Duration]():
		duration, err := time.ParseDuration(node.Value)
		if err != nil || duration < 0 || duration > maxDuration {
			return fmt.Errorf("line %d: key %q is %q, expected a duration from 0s to %v", node.Line, path, node.Value, maxDuration)
		}
		value.SetInt(int64(duration))
		return nil
	}
	// The library truncates a fraction that it decodes into an integer.
	isFraction := (value.CanInt() || value.CanUint()) && node.ShortTag() == "!!float"
	if err := node.Decode(value.Addr().Interface()); err != nil || isFraction {
		return fmt.Errorf("line %d: key %q has the invalid value %q, expected type %s", node.Line, path, node.Value, value.Kind())
	}
	return nil
}

func (keys keySet) decodeStruct(node *yaml.Node, value reflect.Value, path string) error {
	if node.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: key %q must be a mapping", node.Line, path)
	}
	fields := make(map[string]reflect.Value)
	for index := range value.NumField() {
		fields[value.Type().Field(index).Tag.Get("yaml")] = value.Field(index)
	}
	for pair := range slices.Chunk(node.Content, 2) {
		keyPath := strings.TrimPrefix(path+"."+pair[0].Value, ".")
		field, found := fields[pair[0].Value]
		if !found {
			return fmt.Errorf("line %d: unknown key %q, expected one of %s",
				pair[0].Line, keyPath, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if keys[keyPath] {
			return fmt.Errorf("line %d: duplicate key %q", pair[0].Line, keyPath)
		}
		keys[keyPath] = true
		if err := keys.decodeValue(pair[1], field, keyPath); err != nil {
			return err
		}
	}
	return nil
}
