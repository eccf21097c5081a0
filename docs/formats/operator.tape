{"history":1,"name":"operator","role":"operator","head":null,"machine":"ctl-a"}
{"call":0,"op":"status","start":1799109350.1}
{"stall":[1799109350.11,1799109350.3]}
{"done":0,"start":1799109350.1,"end":1799109350.31,"value":{"total":64,"free":64,"owned":0,"offered":0,"devices":[{"id":"8c80d27fb47c7f8f","total":64}],"managers":[{"index":0}],"unreachable":[],"hosts":[{"head":0,"incarnations":[1],"state":"live","awaiting_sweep":0,"workers":[],"in_grace":false}]}}
