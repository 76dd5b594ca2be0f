package config

import (
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// NewPathMapper replaces kong's type "path", which expands an empty value to the working directory.
func NewPathMapper() kong.Option {
	return kong.NamedMapper("path", kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		var path string
		if err := ctx.Scan.PopValueInto("path", &path); err != nil {
			return err
		}
		target.SetZero()
		if strings.TrimSpace(path) != "" {
			target.SetString(kong.ExpandPath(path))
		}
		return nil
	}))
}
