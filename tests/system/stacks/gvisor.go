// A phone on gVisor's TCP. test_other_stacks.py describes the arguments.
package main

import (
	"io"
	"log"
	"net"
	"os"
	"strconv"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/fdbased"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

const link, listener, nic = 0, 1, 1

func check(failure interface{}) {
	if failure != nil {
		log.Fatal(failure)
	}
}

// Debian 12's and 13's gVisor make addresses in different ways, but read them from a header alike.
func address(text string) tcpip.Address {
	packet := make([]byte, header.IPv4MinimumSize)
	copy(packet[16:], net.ParseIP(text).To4())
	return header.IPv4(packet).DestinationAddress()
}

func relay(to, from net.Conn) {
	io.Copy(to, from)
	to.Close()
}

func main() {
	port, err := strconv.Atoi(os.Args[3])
	check(err)
	device, err := fdbased.New(&fdbased.Options{FDs: []int{link}, MTU: 1500})
	check(err)
	phone := stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol},
	})
	check(phone.CreateNIC(nic, device))
	own := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: address(os.Args[1]).WithPrefix()}
	check(phone.AddProtocolAddress(nic, own, stack.AddressProperties{}))
	phone.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: nic}})

	callers, err := net.FileListener(os.NewFile(listener, "callers"))
	check(err)
	service := tcpip.FullAddress{Addr: address(os.Args[2]), Port: uint16(port)}
	for {
		caller, err := callers.Accept()
		check(err)
		server, err := gonet.DialTCP(phone, service, ipv4.ProtocolNumber)
		check(err)
		go relay(server, caller)
		go relay(caller, server)
	}
}
