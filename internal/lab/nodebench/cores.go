package nodebench

import (
	"math/big"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// coreSet is a list of CPU numbers.
type coreSet []int

func (c coreSet) formatList() string {
	var names []string
	for _, core := range c {
		names = append(names, strconv.Itoa(core))
	}
	return strings.Join(names, ",")
}

// formatMask returns the form of rps_cpus: hexadecimal, with a comma between 32-bit words.
func (c coreSet) formatMask() string {
	mask := new(big.Int)
	for _, core := range c {
		mask.SetBit(mask, core, 1)
	}
	text := mask.Text(16)
	for index := len(text) - 8; index > 0; index -= 8 {
		text = text[:index] + "," + text[index:]
	}
	return text
}

// pinCommand returns argv confined to c.
func (c coreSet) pinCommand(argv ...string) []string {
	return append([]string{"taskset", "-c", c.formatList()}, argv...)
}

func listAllowedCores() (coreSet, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	var cores coreSet
	for _, core := range status.CpusAllowedList {
		cores = append(cores, int(core))
	}
	return cores, err
}
