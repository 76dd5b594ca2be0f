package config

import (
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

const variablePrefix = "BITLARK"

// NewEnvironmentVariables gives each flag the variable with its name, such as BITLARK_S3_REGION for --s3-region. kong starts
// a new word at each digit, as in BITLARK_S_3_REGION. Release 0.7.0 printed those names, so they remain as a second choice.
func NewEnvironmentVariables() kong.Option {
	return kong.OptionFunc(func(parser *kong.Kong) error {
		if err := kong.DefaultEnvars(variablePrefix).Apply(parser); err != nil {
			return err
		}
		return kong.PostBuild(func(parser *kong.Kong) error { return kong.Visit(parser.Model, addExactVariable) }).Apply(parser)
	})
}

func addExactVariable(visited kong.Visitable, next kong.Next) error {
	if flag, isFlag := visited.(*kong.Flag); isFlag && len(flag.Envs) > 0 && strings.ContainsAny(flag.Name, "0123456789") {
		flag.Envs = slices.Insert(slices.Clone(flag.Envs), 0, variablePrefix+"_"+strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_")))
		flag.Tag.Envs = flag.Envs
	}
	return next(nil)
}
