package compare

import (
	_ "embed" // For pageTemplate.
	"fmt"
	"html/template"
	"io"
)

//go:embed page.html
var pageTemplate string

type section struct {
	Table  table
	Legend []line
	Plots  []plot
}

// WritePage writes a self-contained HTML page with the tables and the plots over time.
func WritePage(writer io.Writer, inputs []Input) error {
	page, err := template.New("page").Parse(pageTemplate)
	if err != nil {
		return fmt.Errorf("parse page template: %w", err)
	}
	groups := buildGroups(inputs)
	var sections []section
	for _, summary := range buildSummaryTables(groups) {
		sections = append(sections, section{Table: summary})
	}
	for _, part := range splitGroups(groups, (*group).formatTitle) {
		added := section{Table: buildWorkloadTable(part)}
		for index, g := range part {
			added.Legend = append(added.Legend, line{Name: g.configuration, Color: getColor(index)})
		}
		for _, spec := range listSeriesSpecs() {
			added.Plots = append(added.Plots, buildPlot(spec, part))
		}
		sections = append(sections, added)
	}
	return page.Execute(writer, map[string]any{"Notice": baselineNotice, "Sections": sections})
}
