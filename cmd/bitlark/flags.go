package main

import "bitlark.example/bitlark/internal/transport/credentials"

// URLFlag selects a cluster.
type URLFlag struct {
	URLs   []string `name:"url" env:"BITLARK_URL" default:"http://127.0.0.1:8080" help:"Base URLs of directory nodes, in order of preference."`
	CAFile string   `name:"ca-file" env:"BITLARK_CA_FILE" type:"path" help:"PEM authorities of the nodes' HTTPS certificates. Default: those of the system."`
}

// AfterApply is the kong hook that applies CAFile to the command's requests.
func (f *URLFlag) AfterApply() error {
	if f.CAFile == "" {
		return nil
	}
	return credentials.SetDefaultAuthorities(f.CAFile)
}

// StreamArguments select a stream of a cluster.
type StreamArguments struct {
	Stream string `arg:"" help:"Stream name."`
	URLFlag
}
