package config

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// NewIntegerMapper replaces kong's parser of int, which reads a number with a leading zero as octal.
func NewIntegerMapper() kong.Option {
	return kong.TypeMapper(reflect.TypeFor[int](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		token, err := ctx.Scan.PopValue("int")
		if err != nil {
			return err
		}
		value, err := strconv.Atoi(strings.ReplaceAll(fmt.Sprint(token.Value), "_", ""))
		if err != nil {
			return fmt.Errorf("value is %q, expected a decimal integer", token)
		}
		target.SetInt(int64(value))
		return nil
	}))
}
