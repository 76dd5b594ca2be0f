package config

import (
	"testing"

	"github.com/alecthomas/kong"
)

func TestVariablesOfFlagsWithDigits(t *testing.T) {
	for _, variable := range []string{"BITLARK_S3_REGION", "BITLARK_S_3_REGION"} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "north")
			var commands struct {
				Record struct {
					S3Region string `name:"s3-region"`
				} `cmd:""`
			}
			if _, err := kong.Must(&commands, NewEnvironmentVariables()).Parse([]string{"record"}); commands.Record.S3Region != "north" {
				t.Errorf("s3-region = %q with error %v, expected north", commands.Record.S3Region, err)
			}
		})
	}
}
