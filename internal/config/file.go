package config

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// File is the path of a YAML file whose keys are flag names. As a kong flag, it supplies each
// flag of the selected command that neither the command line nor the environment sets. A flag with
// the tag env:"-" is no key of the file.
type File string

// BeforeResolve is the kong hook that loads the file.
func (File) BeforeResolve(ctx *kong.Context, trace *kong.Path) error {
	path := string(ctx.FlagValue(trace.Flag).(File))
	if slices.ContainsFunc(ctx.Path, func(other *kong.Path) bool { return other != trace && other.Flag == trace.Flag }) {
		return fmt.Errorf("--%s is repeated, expected only one file", trace.Flag.Name)
	}
	flags := slices.DeleteFunc(slices.Clone(ctx.Selected().Flags), func(flag *kong.Flag) bool { return flag.Tag.Get("env") == "-" })
	values, err := readSettings(path, flags)
	if err != nil {
		return fmt.Errorf("config %q: %w", path, err)
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			return nil, nil
		}
		return values[flag.Name], nil
	}))
	return nil
}

// ReadYAMLFile decodes the only document of the file at path into target.
func ReadYAMLFile(path string, target any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := yaml.NewDecoder(file)
	if err := decoder.Decode(target); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	var extra any
	if err := decoder.Decode(&extra); extra != nil || (err != nil && !errors.Is(err, io.EOF)) {
		return errors.New("file has more than one YAML document")
	}
	return nil
}

// readSettings returns the text of each setting by flag name. kong then parses the text as it
// parses a flag, so `id: 007` stays "007".
func readSettings(path string, flags []*kong.Flag) (map[string]any, error) {
	var nodes map[string]yaml.Node
	if err := ReadYAMLFile(path, &nodes); err != nil {
		return nil, err
	}
	values := make(map[string]any)
	for key, node := range nodes {
		name := strings.ReplaceAll(key, "_", "-")
		index := slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("line %d: unknown key %q", node.Line, key)
		}
		if _, found := values[name]; found {
			return nil, fmt.Errorf("line %d: key %q is set twice", node.Line, name)
		}
		items := make([]string, 1)
		var target any = &items[0]
		if node.Kind == yaml.SequenceNode && flags[index].IsSlice() {
			target = &items
			for _, item := range node.Content {
				if item.ShortTag() == "!!null" { // Decode would omit the item, although null is a valid name.
					item.Tag = "!!str"
				}
			}
		}
		if err := node.Decode(target); err != nil {
			return nil, fmt.Errorf("key %q: %w", key, err)
		}
		values[name] = strings.Join(items, ",")
	}
	return values, nil
}
