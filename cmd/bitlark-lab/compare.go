package main

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"bitlark.example/bitlark/internal/lab/compare"
)

type compareCommand struct {
	Reports []string `arg:"" help:"Reports of run or sim, or directories of them. LABEL=PATH names the rows of PATH."`
	HTML    string   `type:"path" placeholder:"FILE" help:"Write a self-contained page with the tables and plots over time."`
	Summary bool     `help:"Print only the tables that span workloads."`
}

func (c *compareCommand) Run(context.Context) error {
	inputs, err := compare.ReadInputs(c.Reports)
	if err != nil {
		return err
	}
	fmt.Print(compare.FormatTables(inputs, c.Summary))
	if c.HTML == "" {
		return nil
	}
	var page bytes.Buffer
	if err := compare.WritePage(&page, inputs); err != nil {
		return err
	}
	return os.WriteFile(c.HTML, page.Bytes(), 0o644)
}
