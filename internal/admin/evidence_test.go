package admin

import (
	"fmt"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

// buildEvidence returns the evidence of a takedown with one letter of answers for the owner, the backup and each voter:
// r is an acknowledgement, s a seal, v a vote, n an acknowledgement of a new process, x a removal and - silence. domains has one letter for each too.
func buildEvidence(answers, domains string) *evidence {
	found := &evidence{acks: make(map[cluster.NodeID]revocationAck), areLeasesExpired: true}
	var processes []metadata.Holder
	var members []cluster.Member
	for index, answer := range answers {
		id := cluster.NodeID(fmt.Sprint("server-", index))
		processes = append(processes, metadata.Holder{ID: id, BootID: 1})
		members = append(members, cluster.Member{ID: id, Role: cluster.RoleServer, FailureDomain: domains[index : index+1]})
		switch answer {
		case 'r', 's', 'v':
			found.acks[id] = revocationAck{BootID: 1, IsSealed: answer == 's', HasVoted: answer == 'v'}
		case 'n':
			found.acks[id] = revocationAck{BootID: 2}
		case 'x':
			found.removedIDs = append(found.removedIDs, id)
		}
	}
	found.record = metadata.StreamRecord{Owner: processes[0], Backup: processes[1], VoterConfiguration: metadata.VoterConfiguration{Voters: processes[2:], ForcedFailoverQuorum: max((len(answers)-1)/2, 2)}}
	found.roster, found.groups = cluster.NewRoster(members), found.record.ListLeaseGroups()
	return found
}

const distinctDomains = "abcdefgh"

func TestEvidenceOfATakedown(t *testing.T) {
	for answers, expected := range map[string]bool{
		"r-": true, "-s": true, "-r": false, "--": false, "n-": false, "nn": true, "x-": true,
		"r-r": true, "-sr": true, "-rr": false, "r--": false, "--v": false, "x-r": true, "n-v": false, "nn-": false, "nnr": true,
		"--vv": true, "--vr": false,
		"rr------": true, "--vvv---": false, "--vvvr--": true, "r-rr----": false, "r-rrr---": true, "r-rrn---": false, "r-rrnn--": true,
	} {
		if actual := buildEvidence(answers, distinctDomains).isSufficient(); actual != expected {
			t.Errorf("the answers %s suffice = %t, expected %t", answers, actual, expected)
		}
	}
}

func TestVotesProveNothingWhileAHolderHasItsEtcdLease(t *testing.T) {
	found := buildEvidence("--vv", distinctDomains)
	if found.areLeasesExpired = false; found.isSufficient() {
		t.Error("the votes suffice, expected them to need expired leases")
	}
}

func TestNewProcessesOfOneFailureDomainMayAllBeDuplicates(t *testing.T) {
	for domains, expected := range map[string]bool{"abcde": true, "abade": false, "aaaaa": true} {
		if actual := buildEvidence("nsnr-", domains).isSufficient(); actual != expected {
			t.Errorf("in the domains %s the answers suffice = %t, expected %t", domains, actual, expected)
		}
	}
}

func TestTakedownAwaitsTheGroupOfAFormerHolder(t *testing.T) {
	found := buildEvidence("rrr", distinctDomains)
	found.groups = append(found.groups, metadata.LeaseGroup{Members: []metadata.Holder{{ID: "former-owner"}, found.record.Owner, {ID: "former-voter"}}})
	if unresponsiveIDs := fmt.Sprint(found.listUnresponsiveIDs()); found.isSufficient() || unresponsiveIDs != "[former-owner former-voter]" {
		t.Errorf("the evidence suffices = %t with the silent servers %s, expected it to lack the former ones", found.isSufficient(), unresponsiveIDs)
	}
	if found.acks["former-voter"] = (revocationAck{}); !found.isSufficient() {
		t.Error("the evidence does not suffice with the acknowledgement of the former voter")
	}
}

// No operator can remove a running server, so answers from all servers must suffice.
func TestTakedownIsConfirmedOnceEveryServerAnswers(t *testing.T) {
	for _, domains := range []string{"aa", "ab", "aaa", "aba", "abb", "abab", "abaa", "abaaa", "ababc"} {
		for restarted := range 1 << len(domains) {
			var answers []byte
			for index := range len(domains) {
				answers = append(answers, "sn"[restarted>>index&1])
			}
			if !buildEvidence(string(answers), domains).isSufficient() {
				t.Errorf("the answers %s in the domains %s do not suffice", answers, domains)
			}
		}
	}
}

func TestNoFailureDomainIsAMajorityOfALeaseGroup(t *testing.T) {
	record := buildEvidence("---", "aba").record
	record.ColocatedVoters = map[cluster.NodeID]cluster.NodeID{record.Voters[0].ID: record.Owner.ID}
	if members := record.GetLeaseGroup().Members; len(members) != holderCount {
		t.Errorf("members = %v, expected only the holders", members)
	}
}
