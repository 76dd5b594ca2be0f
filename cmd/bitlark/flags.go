package main

// URLFlag selects a cluster.
type URLFlag struct {
	URLs []string `name:"url" env:"BITLARK_URL" default:"http://127.0.0.1:8080" help:"Base URLs of directory nodes, in order of preference."`
}

// StreamArguments select a stream of a cluster.
type StreamArguments struct {
	Stream string `arg:"" help:"Stream name."`
	URLFlag
}
